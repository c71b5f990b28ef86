# For `promtool test rules`. All is well for 30 minutes, but for one bad scrape, and then every
# fault begins at once.
rule_files: [bridge-alerts.yml]
evaluation_interval: 25s
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tessera-bridge"}', values: 1x30 0x20}
      - {series: 'tessera_bridge_route{instance="cut",via="none"}', values: 0x30 1x20}
      - {series: 'tessera_bridge_status{instance="cut",state="fresh"}', values: 1x30 0x20}
      - {series: 'tessera_bridge_route{instance="hijacked",via="relay"}', values: 1x30 0x20}
      # An attacker who keeps changing the detour must not keep the alert pending.
      - {series: 'tessera_bridge_route{instance="hijacked",via="neighbours"}', values: 0x30 1 0 1 0 1 0 1 0 1}
      - {series: 'tessera_bridge_route{instance="hijacked",via="one_way"}', values: 0x30 0 1 0 1 0 1 0 1 0}
      - {series: 'tessera_bridge_route{instance="slow",via="none"}', values: 0x51}
      - {series: 'tessera_bridge_status{instance="slow",state="fresh"}', values: 1x27 0 1 1 0x20}
      - {series: 'tessera_bridge_troubles{kind="node"}', values: 0x27 1 0 0 1x20}
      - {series: 'tessera_bridge_troubles{kind="key"}', values: 0x30 1x20}
      - {series: 'tessera_bridge_troubles{kind="exposed"}', values: 0x30 1x20}
      - {series: 'tessera_bridge_troubles{kind="address"}', values: 0x51}
      - {series: 'tessera_bridge_submitted_blocks_total{result="saved"}', values: 0+1x51}
      - {series: 'tessera_bridge_submitted_blocks_total{instance="cut",result="timed_out"}', values: 0x30 1x20}
      - {series: 'tessera_bridge_submitted_blocks_total{result="rejected"}', values: 0x30 1x20}
      - {series: 'tessera_bridge_troubles{kind="kept_in"}', values: 0x30 1x20}
      - {series: 'tessera_bridge_hold{instance="slow",reason="not_fresh"}', values: 0x27 1 0 0 1x20}
      - {series: 'tessera_bridge_hold{instance="exchange",reason="dark_mining"}', values: 0x30 1x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m50s, exp_samples: []}
      - expr: count by (alertname, instance, kind) (ALERTS{alertstate="firing"})
        eval_time: 38m45s
        exp_samples:
          - {labels: '{alertname="TesseraBridgeDown"}', value: 1}
          - {labels: '{alertname="TesseraBridgeCutOff", instance="cut"}', value: 1}
          - {labels: '{alertname="TesseraBridgeDetour", instance="hijacked"}', value: 1}
          - {labels: '{alertname="TesseraBridgeNotFresh", instance="slow"}', value: 1}
          - {labels: '{alertname="TesseraDepositsHeld", instance="exchange"}', value: 1}
          - {labels: '{alertname="TesseraBridgeNodeTrouble", kind="node"}', value: 1}
          - {labels: '{alertname="TesseraBridgeTrouble", kind="key"}', value: 1}
          - {labels: '{alertname="TesseraBridgeExposed", kind="exposed"}', value: 1}
          - {labels: '{alertname="TesseraBridgeBlockKeptIn", kind="kept_in"}', value: 1}
          - {labels: '{alertname="TesseraBridgeBlockNotConfirmed", instance="cut"}', value: 1}
          - {labels: '{alertname="TesseraBridgeBlockNotSaved"}', value: 1}
