# For `promtool test rules`. All is well for 30 minutes, and then every fault begins at once.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - {series: 'up{job="tessera"}', values: 1x60 0x20}
      - {series: tessera_relay_advertising, values: 1x60 0x20}
      - {series: tessera_relay_roster_relays, values: 4x81}
      - {series: 'tessera_relay_peer_heard{peer="1"}', values: 1x81}
      - {series: 'tessera_relay_peer_heard{peer="2"}', values: 1x60 0x20}
      - {series: 'tessera_relay_peer_heard{peer="3"}', values: 1x60 0x20}
      - {series: tessera_relay_block_interval_seconds, values: 30x81}
      - {series: tessera_relay_tip_age_seconds, values: 200x60 230+30x20}
      - {series: tessera_relay_tip_height, values: 0+1x60 60x20}
      - {series: 'tessera_relay_peer_height{peer="1"}', values: 1+1x81}
      - {series: tessera_relay_holding_back, values: 0x60 1x20}
      - series: 'tessera_relay_drops_total{part="gate",reason="forged"}'
        values: 0+30000x60 1800000+90000000x20
      - {series: 'tessera_relay_clients{kind="node"}', values: 14000x60 13000x20}
      - {series: 'tessera_relay_clients{kind="pool"}', values: 350x60 250x20}
      - {series: 'tessera_relay_restarts_total{part="slow"}', values: 0x60 1x20}
      - {series: tessera_relay_failed_reloads_total, values: 0x60 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
      - expr: count by (alertname, kind) (ALERTS{alertstate="firing"})
        eval_time: 38m
        exp_samples:
          - {labels: '{alertname="TesseraRelayDown"}', value: 1}
          - {labels: '{alertname="TesseraRelaySilent"}', value: 1}
          - {labels: '{alertname="TesseraMeshSplit"}', value: 1}
          - {labels: '{alertname="TesseraPeerLost"}', value: 2}
          - {labels: '{alertname="TesseraStaleTip"}', value: 1}
          - {labels: '{alertname="TesseraRelayBehind"}', value: 1}
          - {labels: '{alertname="TesseraHoldingBlocksBack"}', value: 1}
          - {labels: '{alertname="TesseraFlood"}', value: 1}
          - {labels: '{alertname="TesseraClientLoss", kind="pool"}', value: 1}
          - {labels: '{alertname="TesseraPartRestarting"}', value: 1}
          - {labels: '{alertname="TesseraReloadFailed"}', value: 1}
