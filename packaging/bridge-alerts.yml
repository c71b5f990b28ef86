# Prometheus alert rules for Tessera bridges. They expect the scrape job to be named
# "tessera-bridge", and work at any scrape interval up to the default of a minute.
groups:
  - name: tessera-bridge
    rules:
      - alert: TesseraBridgeDown
        expr: up{job="tessera-bridge"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The bridge does not answer scrapes.

      - alert: TesseraBridgeCutOff
        expr: tessera_bridge_route{via="none"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The bridge has no way to the relays. `tessera-client status` says why.

      - alert: TesseraBridgeDetour
        expr: max without (via) (tessera_bridge_route{via!~"relay|none"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Blocks reach the relays only by a detour. Look for a route hijack.

      - alert: TesseraBridgeNotFresh
        expr: >
          tessera_bridge_status{state="fresh"} == 0
          unless ignoring (state, via) tessera_bridge_route{via="none"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The bridge may lack the newest block. `tessera-client status` says why.

      # TesseraBridgeNotFresh tells of the remaining reason.
      - alert: TesseraDepositsHeld
        expr: tessera_bridge_hold{reason!="not_fresh"} == 1
        labels: {severity: critical}
        annotations:
          summary: >-
            The safe height stands still, for the reason {{ $labels.reason }}. Credit no deposit above it.

      - alert: TesseraBridgeNodeTrouble
        expr: tessera_bridge_troubles{kind="node"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The node is gone, lags or takes no blocks. `tessera-client status` says which.

      - alert: TesseraBridgeTrouble
        expr: tessera_bridge_troubles{kind!~"node|exposed|kept_in"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The bridge's {{ $labels.kind }} has stopped working. `tessera-client status` says more.

      - alert: TesseraBridgeExposed
        expr: tessera_bridge_troubles{kind="exposed"} > 0
        labels: {severity: critical}
        annotations:
          summary: A block has left from a hidden address, so a hijacker may take it. Restart with another.

      - alert: TesseraBridgeBlockKeptIn
        expr: tessera_bridge_troubles{kind="kept_in"} > 0
        labels: {severity: critical}
        annotations:
          summary: A node's block needs a hidden address, and is not known to be the pool's. If it is, give it to --rpc.

      - alert: TesseraBridgeBlockNotConfirmed
        expr: increase(tessera_bridge_submitted_blocks_total{result="timed_out"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The relays have not confirmed a block, which may be saved all the same. The log says how far it got.

      - alert: TesseraBridgeBlockNotSaved
        expr: increase(tessera_bridge_submitted_blocks_total{result="rejected"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The relays have rejected a block that the bridge gave them. The log says why.
