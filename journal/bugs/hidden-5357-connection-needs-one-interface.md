# hidden-5357: beside a hidden address, a TCP connection needs one interface for both directions

- **Found by:** reading the code, beside [hidden-5350](hidden-5350-public-port-had-one-interface.md).
- **How it showed:** A far node whose answers come by another interface than the calls leave by is never connected. Without a hidden address it is.
- **Cause:** Each connection is tied to the interface of its route, and the tie also drops what comes by any other.
- **Open:** A connection has one socket, so the mend for UDP does not apply. Without the tie, the kernel repeats segments by the hidden line when the routes change, and that leak is worse. A route that makes both directions use one interface avoids it.
- **Test:** `Cases.tied_connection_needs_one_interface`, which is expected to fail.
