# For promtool. Every series is healthy for 10 minutes, and then faulty.
rule_files: [../../../../packaging/prometheus-alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="crosswind", instance="n2:8439"}', values: 1+0x10 0+0x70}
      - {series: 'crosswind_node_up{instance="n0", node="n2"}', values: 1+0x10 0+0x70}
      - {series: 'crosswind_node_up{instance="n0", node="n0"}', values: 1+0x81}
      - {series: 'crosswind_query_log_leader{instance="n0"}', values: 1+0x10 0+0x70}
      - {series: 'crosswind_query_log_leader{instance="n1"}', values: 0+0x81}
      - {series: 'crosswind_source_reachable{instance="n0", source="eu", server="eu_r1"}', values: 1+0x10 0+0x70}
      - {series: 'crosswind_source_reachable{instance="n1", source="eu", server="eu_r1"}', values: 0+0x81}
      - {series: 'crosswind_source_slowdown{source="us", server="us"}', values: 4+0x10 5+0x70}
      - {series: 'crosswind_link_up{from_region="eu", to_region="us"}', values: 1+0x10 0+0x70}
      - {series: 'crosswind_query_refusals_total{sqlstate="53000"}', values: 3+0x10 4+1x70}
      - {series: 'crosswind_queries_total{state="succeeded"}', values: 0+100x81}
      - {series: 'crosswind_queries_total{state="failed"}', values: 0+1x10 60+50x70}
      - {series: 'crosswind_query_estimate_error_percent_bucket{le="30.0"}', values: 0+90x10 910+10x70}
      - {series: 'crosswind_query_estimate_error_percent_bucket{le="50.0"}', values: 0+100x81}
      - {series: 'crosswind_query_estimate_error_percent_bucket{le="+Inf"}', values: 0+100x81}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
    alert_rule_test:
      - alertname: CrosswindNodeUnscraped
        eval_time: 80m
        exp_alerts:
          - exp_labels: {"severity": "warning", "job": "crosswind", "instance": "n2:8439"}
            exp_annotations: {summary: "Prometheus cannot scrape n2:8439"}
      - alertname: CrosswindNodeDown
        eval_time: 80m
        exp_alerts:
          - exp_labels: {"severity": "warning", "node": "n2"}
            exp_annotations: {summary: "Node n2 is down or cut off from another node"}
      - alertname: CrosswindNoLeader
        eval_time: 80m
        exp_alerts:
          - exp_labels: {"severity": "critical"}
            exp_annotations: {summary: "The query log has no leader, so queries are refused"}
      - alertname: CrosswindSourceUnreachable
        eval_time: 80m
        exp_alerts:
          - exp_labels: {"severity": "critical", "source": "eu", "server": "eu_r1"}
            exp_annotations: {summary: "Server eu_r1 of source eu is unreachable"}
      - alertname: CrosswindSourceSlow
        eval_time: 80m
        exp_alerts:
          - exp_labels: {"severity": "warning", "source": "us", "server": "us"}
            exp_annotations: {summary: "Statements at server us take over 4 times their idle time"}
      - alertname: CrosswindLinkDown
        eval_time: 80m
        exp_alerts:
          - exp_labels: {"severity": "warning", "from_region": "eu", "to_region": "us"}
            exp_annotations: {summary: "The link from eu to us is down"}
      - alertname: CrosswindOverloaded
        eval_time: 80m
        exp_alerts:
          - exp_labels: {"severity": "warning"}
            exp_annotations: {summary: "Queries have been refused for overload for 10 minutes"}
      - alertname: CrosswindQueriesFailing
        eval_time: 80m
        exp_alerts:
          - exp_labels: {"severity": "warning"}
            exp_annotations: {summary: "Over 10% of the accepted queries fail"}
      - alertname: CrosswindEstimatesInaccurate
        eval_time: 80m
        exp_alerts:
          - exp_labels: {"severity": "info"}
            exp_annotations: {summary: "The median error of the estimates exceeds 30%"}
