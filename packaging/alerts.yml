# Prometheus alert rules for Tessera relays. They expect the scrape job to be named "tessera".
groups:
  - name: tessera
    rules:
      - alert: TesseraRelayDown
        expr: up{job="tessera"} == 0
        for: 1m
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
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The relay hears no more than half of the roster.

      - alert: TesseraPeerLost
        expr: tessera_relay_peer_heard == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The relay does not hear relay {{ $labels.peer }}.

      # By chance, one gap in 160,000 lasts 12 intervals: once in two months of 30 s blocks.
      - alert: TesseraStaleTip
        expr: tessera_relay_tip_age_seconds > 12 * tessera_relay_block_interval_seconds
        labels: {severity: critical}
        annotations:
          summary: No new block for twelve block intervals.

      - alert: TesseraRelayBehind
        expr: max without (peer) (tessera_relay_peer_height) > tessera_relay_tip_height + 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A peer is two or more blocks ahead.

      - alert: TesseraHoldingBlocksBack
        expr: tessera_relay_holding_back == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The disk or the validator keeps the relay from accepting blocks.

      - alert: TesseraFlood
        expr: sum without (part, reason) (rate(tessera_relay_drops_total[1m])) > 50000
        labels: {severity: warning}
        annotations:
          summary: The relay drops over 50,000 datagrams a second.

      # Kinds are judged apart: losing a fifth of the pools would hardly show among the nodes.
      - alert: TesseraClientLoss
        expr: >
          tessera_relay_clients < 0.8 * quantile_over_time(0.5, tessera_relay_clients[30m])
          and quantile_over_time(0.5, tessera_relay_clients[30m]) >= 10
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Over a fifth of the {{ $labels.kind }} clients are gone. Look for a route hijack.

      - alert: TesseraPartRestarting
        expr: increase(tessera_relay_restarts_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.part }} path died and was restarted.

      - alert: TesseraReloadFailed
        expr: increase(tessera_relay_failed_reloads_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A reload was refused. The files would also stop the next start.
