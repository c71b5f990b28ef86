# Prometheus alert rules for Tessera relays. They expect the scrape job to be named "tessera",
# and work at any scrape interval up to the default of a minute: no range is under four of those.
# What one scrape shows of a relay's restart lasts until the next, so those rules wait 90 s.
groups:
  - name: tessera
    rules:
      - alert: TesseraRelayDown
        expr: up{job="tessera"} == 0
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: The relay does not answer scrapes.

      - alert: TesseraRelaySilent
        expr: tessera_relay_advertising == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The relay advertises no tip. `tessera-relay status` says why.

      - alert: TesseraMeshSplit
        expr: 2 * (1 + sum without (peer) (tessera_relay_peer_heard)) <= tessera_relay_roster_relays
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: The relay hears no more than half of the roster.

      - alert: TesseraPeerLost
        expr: tessera_relay_peer_heard == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The relay does not hear relay {{ $labels.peer }}.

      # A restart forgets the fewest hops, so they are remembered here for a day. Silence it for a
      # way that is not pinned. If a longer way is to stay, also restart the relay.
      - alert: TesseraPinDown
        expr: tessera_relay_peer_hops > min_over_time(tessera_relay_peer_fewest_hops[1d])
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: >-
            The way from relay {{ $labels.peer }} at {{ $labels.from }} has grown longer. If it was
            pinned, that session is down, and the mesh is open to a hijack.

      - alert: TesseraFrontLost
        expr: tessera_relay_front_heard{front!=""} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The relay does not hear its front {{ $labels.front }}.

      # By chance, one gap in 160,000 lasts 12 intervals: once in two months of 30 s blocks.
      - alert: TesseraStaleTip
        expr: tessera_relay_tip_age_seconds > 12 * tessera_relay_block_interval_seconds
        labels: {severity: critical}
        annotations:
          summary: No new block for twelve block intervals.

      - alert: TesseraRelayBehind
        expr: tessera_relay_behind == 1
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: The relay cannot keep up with its peers. `tessera-relay status` says why.

      - alert: TesseraHoldingBlocksBack
        expr: tessera_relay_holding_back == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The disk or the validator keeps the relay from accepting blocks.

      - alert: TesseraFlood
        expr: >
          sum without (part, reason)
          (rate(tessera_relay_drops_total[4m]) or rate(tessera_front_drops_total[4m])) > 50000
        labels: {severity: warning}
        annotations:
          summary: The relay drops over 50,000 datagrams a second.

      # Every relay sees the whole network, and has waited for the loss to last.
      - alert: TesseraIncident
        expr: max by (job) (tessera_network_incidents) > 0
        labels: {severity: critical}
        annotations:
          summary: Clients have lost the relays together. `tessera-relay incidents` says where.

      - alert: TesseraRelayPrefixLost
        expr: max by (job, relay, prefix) (tessera_network_prefix_lost) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            Clients have lost {{ $labels.prefix }}, a prefix of relay {{ $labels.relay }}. Look for a route
            hijack. `tessera-relay paths` says since when, and in which networks.

      - record: job_at:tessera_deliveries:late_ratio
        expr: >
          1 - sum by (job, at) (
            rate(tessera_network_block_wait_seconds_bucket{at="relay",le=~"2|2.0"}[10m])
            or rate(tessera_network_block_wait_seconds_bucket{at="client",le=~"5|5.0"}[10m]))
          / sum by (job, at) (rate(tessera_network_block_wait_seconds_count[10m]) > 0)

      - alert: TesseraBlocksLate
        expr: job_at:tessera_deliveries:late_ratio > 0.01
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the deliveries to {{ $labels.at }}s miss their deadline.
            `tessera-relay report --since 15m` names the blocks.

      - alert: TesseraClientsStarved
        expr: >
          max by (job) (tessera_network_overdue_clients / sum without (kind, route) (tessera_network_clients)) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the clients are heard, and get no blocks.
            `tessera-relay block HASH` of the tip says where.

      # Deadlines hold while the load stays under half.
      - alert: TesseraPortFilling
        expr: avg_over_time(tessera_relay_port_load_ratio[5m]) > 0.4
        labels: {severity: warning}
        annotations:
          summary: The relay's port is {{ $value | humanizePercentage }} full. Add capacity before it is half.

      - alert: TesseraLimitReached
        expr: >
          tessera_relay_limit_used >= (tessera_relay_limit > 0)
          or tessera_front_limit_used >= (tessera_front_limit > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The relay is at its limit of {{ $labels.limit }}.

      # A loss of clients is remembered for as long as it lasts. If they have left for good, put the
      # Unix time of six hours from now here, and the alert ends then.
      - record: tessera:losses_accepted_until
        expr: vector(0)

      # One that is heard only through its neighbours is cut off too. Releases up to 0.4.0 do not
      # tell them apart.
      - record: instance_kind:tessera_clients:direct
        expr: tessera_relay_clients - tessera_relay_carried_clients or tessera_relay_clients
      - record: instance_pool:tessera_cut_off:seconds
        expr: tessera_relay_pool_cut_off_seconds or tessera_relay_pool_silent_seconds

      # The network's clients, and not one relay's: nodes that leave a relay while it restarts stay
      # with another that is as near. A node subscribes at two relays, and a pool at all.
      - record: job_kind:tessera_clients:estimate
        expr: >
          sum by (job, kind) (instance_kind:tessera_clients:direct{kind="node"})
          / clamp(sum by (job, kind) (tessera_relay_clients{kind="node"} > bool 0), 1, 2)
          or max by (job, kind) (instance_kind:tessera_clients:direct{kind="pool"})

      # It does not follow a loss down. Its highest of six hours is what counts, so that neither a
      # hijack that grows slowly nor one that comes and goes can lower it.
      - record: job_kind:tessera_clients:usual
        expr: >
          max_over_time(job_kind:tessera_clients:usual[6h]) > job_kind:tessera_clients:estimate / 0.8
          and on () tessera:losses_accepted_until <= time()
          or quantile_over_time(0.5, job_kind:tessera_clients:estimate[30m])

      # Kinds are judged apart: losing a fifth of the pools would hardly show among the nodes.
      - alert: TesseraClientLoss
        expr: >
          job_kind:tessera_clients:estimate
          < 0.8 * (max_over_time(job_kind:tessera_clients:usual[6h]) >= 10)
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: Over a fifth of the {{ $labels.kind }} clients are cut off. Look for a route hijack.

      # A pool offers its blocks only to the nearest relays, and some miners have no key.
      - record: pool:tessera_mining:least_blocks
        expr: max by (job, pool) (increase(tessera_relay_pool_blocks_total[6h]))
      # The alerts go by an estimate, which adds the blocks that its node brought first.
      - record: pool:tessera_mining:blocks
        expr: >
          pool:tessera_mining:least_blocks
          + max by (job, pool) (increase(tessera_relay_pool_unknown_blocks_total[6h]))
          or pool:tessera_mining:least_blocks
      # Six hours have about 720. Far more are the chain's past, given to a new network.
      - record: job:tessera_mining:blocks
        expr: >
          clamp_max(delta(max by (job) (tessera_relay_tip_height)[6h:1m]), 1000)
          > sum by (job) (pool:tessera_mining:least_blocks)
          or sum by (job) (pool:tessera_mining:blocks)
      # A pool's share of the last six hours' blocks, of which fewer than 20 say too little. One
      # that is cut off keeps its share until it is back or off the roster. A pool is heard every 7.5 s.
      - record: instance_pool:tessera_mining:share
        expr: >
          max_over_time(instance_pool:tessera_mining:share[6h])
          and instance_pool:tessera_cut_off:seconds > 45
          or 0 * increase(tessera_relay_pool_blocks_total[6h]) + on (job, pool) group_left ()
          pool:tessera_mining:blocks / on (job) group_left () clamp_min(job:tessera_mining:blocks, 20)
      - record: instance_pool:tessera_mining:share_cut_off
        expr: instance_pool:tessera_mining:share and instance_pool:tessera_cut_off:seconds > 45

      # The pools are not to blame at a relay whose own prefix is lost.
      - alert: TesseraMiningCutOff
        expr: >
          sum without (pool) (instance_pool:tessera_mining:share_cut_off) > 0.1
          unless on (instance) tessera_relay_lost_prefixes > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            Pools with about {{ $value | humanizePercentage }} of the mining power are not heard directly.
            Look for a route hijack.

      # A few busy servers are no shortage, since their clients turn to others.
      - alert: TesseraVolunteersShort
        expr: tessera_relay_volunteers_turn_away_ratio > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            Volunteers' daily budgets cannot cover the network. They turn away
            {{ $value | humanizePercentage }} of the clients that have a relay, so blocks are slower.

      - alert: TesseraDiskFilling
        expr: predict_linear(tessera_relay_disk_free_bytes[6h], 2 * 86400) < 0 or tessera_relay_disk_free_bytes < 1e9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The data directory's disk has under 1 GB left, or will be full in two days.

      # Two versions may give one roster different digests.
      - alert: TesseraRostersDiffer
        expr: >
          tessera_relay_peer_same_roster == 0 and tessera_relay_peer_heard == 1
          unless on (instance, peer)
          (tessera_relay_peer_info unless on (instance, version) tessera_relay_info)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Relay {{ $labels.peer }} has another roster.

      - alert: TesseraSendsFailing
        expr: rate(tessera_relay_fast_send_failures_total[4m]) + rate(tessera_relay_send_failures_total[4m]) > 100
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The kernel refuses over 100 sends a second.

      - alert: TesseraPartRestarting
        expr: >
          (increase(tessera_relay_restarts_total[10m]) or increase(tessera_front_restarts_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: tessera-{{ $labels.part }} died and was restarted.

      - alert: TesseraReloadFailed
        expr: increase(tessera_relay_failed_reloads_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A reload was refused. Mend the files, which may also stop the next start.
