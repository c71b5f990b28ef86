# client-1602: TCP carried no block through a narrow tunnel

- **Found by:** a model tester, from other projects' bug reports.
- **How it showed:** Behind an MTU of 1,420 with ICMP filtered, a client by TCP turned `fresh` and got no large block. So it was for `submit`, and for a front's feed.
- **Cause:** The kernel learns a path's MTU only by ICMP, and each new connection was like the last.
- **Fix:** Every connection to another host, the serving port and the feed's port limit segments to 1,100 bytes. The port does so for clients of 0.5.0 too.
- **Missed at first:** A model tester lost a pool's block at the bridge's own `--rpc` port, and stalled bcoin at its peer port. Every port that other hosts can reach has the limit now, ZeroMQ's too.
- **Cost:** Headers take 8% of a line, and not 6%. On loopback, 3 MB took 1.9 to 2.1 ms against 1.0 to 2.6, so a connection to this host is left alone.
- **Not chosen:** Smaller segments only after a stall, which costs the first block its deadline. `tcp_mtu_probing` is a setting of the host.
- **Tests:** `Cases.tcp_stalls_in_narrow_tunnel`, also with `--up`, `Cases.feed_stalls_in_narrow_tunnel` and `Cases.bridge_stalls_in_narrow_tunnel`. All failed before.
