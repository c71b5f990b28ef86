# For `promtool test rules`.
rule_files: [alerts.yml]
# Scrapes come at Prometheus's default interval, and evaluations do not fall on them.
evaluation_interval: 25s
tests:
  # All is well for 30 minutes, and then every fault begins at once.
  - interval: 1m
    input_series:
      - {series: 'up{job="tessera"}', values: 1x30 0x20}
      - {series: tessera_relay_advertising, values: 1x30 0x20}
      - {series: tessera_relay_roster_relays, values: 4x51}
      - {series: 'tessera_relay_peer_heard{peer="1"}', values: 1x51}
      - {series: 'tessera_relay_peer_heard{peer="2"}', values: 1x30 0x20}
      - {series: 'tessera_relay_peer_heard{peer="3"}', values: 1x30 0x20}
      - {series: 'tessera_relay_front_heard{front="b"}', values: 1x30 0x20}
      - {series: tessera_relay_block_interval_seconds, values: 30x51}
      - {series: tessera_relay_tip_age_seconds, values: 200x30 260+60x20}
      - {series: tessera_relay_behind, values: 0x30 1x20}
      - {series: tessera_relay_holding_back, values: 0x30 1x20}
      - series: 'tessera_relay_drops_total{part="gate",reason="forged"}'
        values: 0+60000x30 1860000+180000000x20
      - {series: 'tessera_relay_clients{kind="node"}', values: 14000x30 13000x20}
      - {series: 'tessera_relay_clients{kind="pool"}', values: 350x30 250x20}
      - {series: 'tessera_relay_restarts_total{part="slow"}', values: 0x30 1x20}
      - {series: tessera_relay_failed_reloads_total, values: 0x30 1x20}
      - {series: 'tessera_relay_pool_silent_seconds{pool="large"}', values: 7x30 60+60x20}
      - {series: 'tessera_relay_pool_silent_seconds{pool="small"}', values: 100+60x51}
      - {series: 'tessera_relay_pool_silent_seconds{pool="heard"}', values: 7x51}
      - {series: 'tessera_relay_pool_blocks_total{pool="large"}', values: 0+1x30 30x20}
      - {series: 'tessera_relay_pool_blocks_total{pool="small"}', values: 0x20 1x30}
      - {series: 'tessera_relay_pool_blocks_total{pool="heard"}', values: 0+1x51}
      - {series: tessera_relay_disk_free_bytes, values: 100000000000x30 500000000x20}
      - {series: 'tessera_relay_peer_same_roster{peer="1"}', values: 1x30 0x20}
      - {series: tessera_relay_send_failures_total, values: 0x51}
      - {series: tessera_relay_fast_send_failures_total, values: 0x30 60000+60000x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 29m35s, exp_samples: []}
      - expr: count by (alertname, kind, pool) (ALERTS{alertstate="firing"})
        eval_time: 38m45s
        exp_samples:
          - {labels: '{alertname="TesseraRelayDown"}', value: 1}
          - {labels: '{alertname="TesseraRelaySilent"}', value: 1}
          - {labels: '{alertname="TesseraMeshSplit"}', value: 1}
          - {labels: '{alertname="TesseraPeerLost"}', value: 2}
          - {labels: '{alertname="TesseraFrontLost"}', value: 1}
          - {labels: '{alertname="TesseraStaleTip"}', value: 1}
          - {labels: '{alertname="TesseraRelayBehind"}', value: 1}
          - {labels: '{alertname="TesseraHoldingBlocksBack"}', value: 1}
          - {labels: '{alertname="TesseraFlood"}', value: 1}
          - {labels: '{alertname="TesseraClientLoss", kind="pool"}', value: 1}
          - {labels: '{alertname="TesseraPartRestarting"}', value: 1}
          - {labels: '{alertname="TesseraReloadFailed"}', value: 1}
          - {labels: '{alertname="TesseraMiningCutOff"}', value: 1}
          - {labels: '{alertname="TesseraDiskFilling"}', value: 1}
          - {labels: '{alertname="TesseraRostersDiffer"}', value: 1}
          - {labels: '{alertname="TesseraSendsFailing"}', value: 1}

  # A few servers are busy for 30 minutes, and then most are short of their budgets.
  - interval: 1m
    input_series:
      - {series: tessera_relay_volunteers_turn_away_ratio, values: 0.1x30 0.6x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TesseraVolunteersShort"}', eval_time: 29m35s, exp_samples: []}
      - expr: count(ALERTS{alertname="TesseraVolunteersShort",alertstate="firing"})
        eval_time: 45m
        exp_samples: [{labels: '{}', value: 1}]

  # Relay a is upgraded in minute 30, and one scrape finds it down. Its nodes stay with b and c.
  # In minute 70 a hijack takes a third of the nodes from all three.
  - interval: 1m
    input_series:
      - {series: 'up{job="tessera",instance="a"}', values: 1x29 0 1x50}
      - series: 'tessera_relay_clients{instance="a",kind="node"}'
        values: 600x29 stale 0 30x37 20x10
      - {series: 'tessera_relay_clients{instance="b",kind="node"}', values: 600x30 885x38 590x10}
      - {series: 'tessera_relay_clients{instance="c",kind="node"}', values: 600x30 885x38 590x10}
      - {series: 'tessera_relay_clients{instance="a",kind="pool"}', values: 40x29 stale 0x3 40x45}
      - {series: 'tessera_relay_clients{instance="b",kind="pool"}', values: 40x80}
      - {series: 'tessera_relay_roster_relays{instance="a"}', values: 3x80}
      - {series: 'tessera_relay_peer_heard{instance="a",peer="1"}', values: 1x30 0 1x48}
      - {series: 'tessera_relay_behind{instance="a"}', values: 0x31 1 0x47}
      - {series: 'tessera_relay_peer_same_roster{instance="a",peer="1"}', values: 1x30 0x49}
      - {series: 'tessera_relay_peer_info{instance="a",peer="1",version="0.2.0"}', values: 1x80}
      - {series: 'tessera_relay_info{instance="a",version="0.3.0"}', values: _x30 1x50}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[69m])', eval_time: 69m, exp_samples: []}
      - expr: count by (alertname, kind) (ALERTS{alertstate="firing"})
        eval_time: 72m30s
        exp_samples: [{labels: '{alertname="TesseraClientLoss", kind="node"}', value: 1}]

  # Of two relays, one resyncs for four minutes. Later both lose every node.
  - interval: 1m
    input_series:
      - {series: 'tessera_relay_clients{instance="a",kind="node"}', values: 900x29 0x3 900x15 0x10}
      - {series: 'tessera_relay_clients{instance="b",kind="node"}', values: 900x49 0x10}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[49m])', eval_time: 49m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 52m30s
        exp_samples: [{labels: '{alertname="TesseraClientLoss"}', value: 1}]

  # For nine hours from minute 60, one-way paths hold four pools of 4% each, and half of the nodes.
  # The relay still hears them all, through their neighbours.
  - interval: 1m
    input_series:
      - {series: 'tessera_relay_pool_blocks_total{pool="a"}', values: 0+0.08x60 4.9x600}
      - {series: 'tessera_relay_pool_cut_off_seconds{pool="a"}', values: 3x60 60+60x539 3x60}
      - {series: 'tessera_relay_pool_blocks_total{pool="b"}', values: 0+0.08x60 4.9x600}
      - {series: 'tessera_relay_pool_cut_off_seconds{pool="b"}', values: 3x60 60+60x539 3x60}
      - {series: 'tessera_relay_pool_blocks_total{pool="c"}', values: 0+0.08x60 4.9x600}
      - {series: 'tessera_relay_pool_cut_off_seconds{pool="c"}', values: 3x60 60+60x539 3x60}
      - {series: 'tessera_relay_pool_blocks_total{pool="d"}', values: 0+0.08x60 4.9x600}
      - {series: 'tessera_relay_pool_cut_off_seconds{pool="d"}', values: 3x60 60+60x539 3x60}
      - {series: 'tessera_relay_pool_silent_seconds{pool="a"}', values: 3x660}
      - {series: 'tessera_relay_pool_blocks_total{pool="rest"}', values: 0+1.68x660}
      - {series: 'tessera_relay_pool_cut_off_seconds{pool="rest"}', values: 3x660}
      - {series: 'tessera_relay_clients{kind="node"}', values: 3500x660}
      - {series: 'tessera_relay_carried_clients{kind="node"}', values: 0x60 1750x539 0x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[1h])', eval_time: 60m, exp_samples: []}
      # They fire at every evaluation.
      - expr: count_over_time(ALERTS{alertstate="firing"}[535m]) >= bool 535 * 60 / 25
        eval_time: 600m
        exp_samples:
          - {labels: '{alertname="TesseraMiningCutOff", alertstate="firing", severity="critical"}', value: 1}
          - labels: '{alertname="TesseraClientLoss", alertstate="firing", severity="critical", kind="node"}'
            value: 1
      - {expr: ALERTS, eval_time: 603m, exp_samples: []}

  # A pool with 1% is cut off. Miners without a key have the rest, but for a pool with 20% at relay b.
  - interval: 1m
    input_series:
      - {series: 'tessera_relay_tip_height{instance="a"}', values: 90000+2x120}
      - {series: 'tessera_relay_tip_height{instance="new"}', values: _x30 0+240x89}
      - {series: 'tessera_relay_pool_blocks_total{instance="a",pool="small"}', values: 0+0.02x120}
      - {series: 'tessera_relay_pool_blocks_total{instance="a",pool="far"}', values: 0x120}
      - {series: 'tessera_relay_pool_blocks_total{instance="b",pool="far"}', values: 0+0.4x120}
      - {series: 'tessera_relay_pool_cut_off_seconds{instance="a",pool="small"}', values: 3x100 60+60x19}
      - {series: 'tessera_relay_pool_cut_off_seconds{instance="a",pool="far"}', values: 3x110 60+60x9}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[2h])', eval_time: 110m, exp_samples: []}
      - expr: round(100 * sum by (pool) (instance_pool:tessera_mining:share_cut_off))
        eval_time: 115m
        exp_samples: [{labels: '{pool="small"}', value: 1}, {labels: '{pool="far"}', value: 20}]

  # Two pools claim no block, and one is cut off. Each has brought 60% of them first to some relay.
  - interval: 1m
    input_series:
      - {series: 'tessera_relay_tip_height{instance="a"}', values: 90000+2x120}
      - {series: 'tessera_relay_pool_blocks_total{instance="a",pool="cut"}', values: 0x120}
      - {series: 'tessera_relay_pool_blocks_total{instance="b",pool="far"}', values: 0x120}
      - {series: 'tessera_relay_pool_unknown_blocks_total{instance="a",pool="cut"}', values: 0+1.2x120}
      - {series: 'tessera_relay_pool_unknown_blocks_total{instance="b",pool="far"}', values: 0+1.2x120}
      - {series: 'tessera_relay_pool_cut_off_seconds{instance="a",pool="cut"}', values: 3x110 60+60x9}
    promql_expr_test:
      - expr: round(10 * sum by (pool) (instance_pool:tessera_mining:share_cut_off))
        eval_time: 115m
        exp_samples: [{labels: '{pool="cut"}', value: 6}]
      - expr: count by (instance) (ALERTS{alertname="TesseraMiningCutOff"})
        eval_time: 115m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  # A hijack takes half of the nodes in the course of two hours. It lets go for two minutes.
  - interval: 1m
    input_series:
      - {series: 'tessera_relay_clients{kind="node"}', values: 2400x60 2400-10x119 1200x420 2400x1 1200x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 115m
        exp_samples: [{labels: '{alertname="TesseraClientLoss"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 630m
        exp_samples: [{labels: '{alertname="TesseraClientLoss"}', value: 1}]

  # From minute 10 to 20 there is an incident, a tenth of the clients are late, and a port is 45% full.
  - interval: 1m
    input_series:
      - {series: 'tessera_network_incidents{job="tessera",instance="a"}', values: 0x9 1x10 0x20}
      - {series: 'tessera_network_incidents{job="tessera",instance="b"}', values: 0x9 1x10 0x20}
      - {series: tessera_network_overdue_clients, values: 5x9 50x10 5x20}
      - {series: 'tessera_network_clients{kind="node",route="relay"}', values: 1000x41}
      - {series: tessera_relay_limit, values: 100x41}
      - {series: tessera_relay_limit_used, values: 99x9 100x10 99x20}
      - {series: tessera_relay_port_load_ratio, values: 0.3x9 0.45x10 0.3x20}
      - {series: 'tessera_network_block_wait_seconds_count{at="client"}', values: 0+100x41}
      - series: 'tessera_network_block_wait_seconds_bucket{at="client",le="5"}'
        values: 0+100x9 990+90x10 1990+100x20
      - {series: 'tessera_network_block_wait_seconds_count{at="relay"}', values: 0+16x41}
      - {series: 'tessera_network_block_wait_seconds_bucket{at="relay",le="2.0"}', values: 0+16x41}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m35s, exp_samples: []}
      - expr: count by (alertname, at) (ALERTS{alertstate="firing"})
        eval_time: 18m45s
        exp_samples:
          - {labels: '{alertname="TesseraIncident"}', value: 1}
          - {labels: '{alertname="TesseraBlocksLate", at="client"}', value: 1}
          - {labels: '{alertname="TesseraClientsStarved"}', value: 1}
          - {labels: '{alertname="TesseraLimitReached"}', value: 1}
          - {labels: '{alertname="TesseraPortFilling"}', value: 1}
      - {expr: ALERTS, eval_time: 35m, exp_samples: []}

  - name: The pin to relay 1 fails in minute 10 and returns in minute 30. The relay restarts meanwhile.
    interval: 1m
    input_series:
      - {series: 'tessera_relay_peer_hops{peer="1"}', values: 2x9 5x19 2x10}
      - {series: 'tessera_relay_peer_fewest_hops{peer="1"}', values: 2x19 5x9 2x10}
      - {series: 'tessera_relay_peer_hops{peer="2"}', values: 7x40}
      - {series: 'tessera_relay_peer_fewest_hops{peer="2"}', values: 7x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m35s, exp_samples: []}
      - expr: count by (alertname, peer) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples: [{labels: '{alertname="TesseraPinDown", peer="1"}', value: 1}]
      - {expr: ALERTS, eval_time: 31m, exp_samples: []}

  - name: Relay a's prefix is taken, so it hears no pool. One alert names it, and none blames the pool.
    interval: 1m
    input_series:
      - {series: 'tessera_relay_pool_blocks_total{instance="a",pool="large"}', values: 0+1x60 60x20}
      - {series: 'tessera_relay_pool_cut_off_seconds{instance="a",pool="large"}', values: 3x60 60+60x19}
      - {series: 'tessera_relay_lost_prefixes{instance="a"}', values: 0x60 1x19}
      - {series: 'tessera_network_prefix_lost{instance="a",relay="0",prefix="192.0.2.0/24"}', values: _x61 1x19}
      - {series: 'tessera_network_prefix_lost{instance="b",relay="0",prefix="192.0.2.0/24"}', values: _x61 1x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 60m, exp_samples: []}
      - expr: count by (alertname, prefix) (ALERTS)
        eval_time: 70m
        exp_samples: [{labels: '{alertname="TesseraRelayPrefixLost", prefix="192.0.2.0/24"}', value: 1}]

  - name: A further front's troubles
    interval: 1m
    input_series:
      - {series: 'tessera_front_drops_total{part="gate",reason="forged"}', values: 0+6000000x20}
      - {series: 'tessera_front_restarts_total{part="fast"}', values: 0x9 1x10}
      - {series: tessera_front_limit, values: 100x20}
      - {series: tessera_front_limit_used, values: 100x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TesseraFlood"}', value: 1}
          - {labels: '{alertname="TesseraLimitReached"}', value: 1}
          - {labels: '{alertname="TesseraPartRestarting"}', value: 1}
