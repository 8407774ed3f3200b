# Alert rules for Prometheus. They expect that it scrapes every node as the job "crosswind".
groups:
  - name: crosswind
    rules:
      - alert: CrosswindNodeUnscraped
        expr: up{job="crosswind"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Prometheus cannot scrape {{ $labels.instance }}"}
      - alert: CrosswindNodeDown
        expr: min by (node) (crosswind_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} is down or cut off from another node"}
      - alert: CrosswindNoLeader
        expr: sum(crosswind_query_log_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The query log has no leader, so queries are refused"}
      - alert: CrosswindSourceUnreachable
        expr: max by (source, server) (crosswind_source_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Server {{ $labels.server }} of source {{ $labels.source }} is unreachable"}
      - alert: CrosswindSourceSlow
        expr: max by (source, server) (crosswind_source_slowdown) > 4
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Statements at server {{ $labels.server }} take over 4 times their idle time"}
      - alert: CrosswindLinkDown
        expr: max by (from_region, to_region) (crosswind_link_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The link from {{ $labels.from_region }} to {{ $labels.to_region }} is down"}
      - alert: CrosswindOverloaded
        expr: sum(rate(crosswind_query_refusals_total{sqlstate="53000"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Queries have been refused for overload for 10 minutes"}
      - alert: CrosswindQueriesFailing
        expr: sum(rate(crosswind_queries_total{state=~"failed|unknown"}[10m])) / sum(rate(crosswind_queries_total[10m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 10% of the accepted queries fail"}
      - alert: CrosswindEstimatesInaccurate
        expr: histogram_quantile(0.5, sum by (le) (rate(crosswind_query_estimate_error_percent_bucket[30m]))) > 30
        for: 30m
        labels: {severity: info}
        annotations: {summary: "The median error of the estimates exceeds 30%"}
