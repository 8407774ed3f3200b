-- Analyst templates of the freight workload. Each statement follows a line "-- NAME weight=N".
-- The SQL is valid in PostgreSQL and in Trino, and every LIMIT follows a total order.

-- order_detail weight=90
SELECT o.order_id, o.status, o.total_amount, c.name AS customer, l.origin_depot,
       l.destination_depot, i.status AS invoice_status
FROM orders o
JOIN customers c ON c.customer_id = o.customer_id
JOIN lanes l ON l.lane_id = o.lane_id
LEFT JOIN invoices i ON i.order_id = o.order_id
WHERE o.branch = '${order_branch}' AND o.order_id = ${order_id};

-- order_shipments weight=70
SELECT o.order_id, c.name AS customer, s.tracking_number, s.status, k.name AS carrier, l.mode
FROM orders o
JOIN customers c ON c.customer_id = o.customer_id
JOIN shipments s ON s.order_id = o.order_id
JOIN lanes l ON l.lane_id = s.lane_id
LEFT JOIN carriers k ON k.carrier_id = s.carrier_id
WHERE o.branch = '${order_branch}' AND o.order_id = ${order_id}
ORDER BY s.tracking_number;

-- track_shipment weight=70
SELECT e.event_number, e.event_at, e.event_type, d.city, k.name AS carrier
FROM shipments s
JOIN tracking_events e ON e.shipment_id = s.shipment_id AND e.branch = s.branch
LEFT JOIN depots d ON d.depot_code = e.depot_code
LEFT JOIN carriers k ON k.carrier_id = s.carrier_id
WHERE s.tracking_number = '${tracking_number}'
ORDER BY e.event_number;

-- customer_recent_orders weight=80
SELECT o.order_id, o.ordered_at, o.total_amount, c.name AS customer, l.origin_depot,
       l.destination_depot
FROM customers c
JOIN orders o ON o.customer_id = c.customer_id AND o.branch = c.home_branch
JOIN lanes l ON l.lane_id = o.lane_id
WHERE c.customer_id = ${customer_id} AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
ORDER BY o.order_id DESC
LIMIT 20;

-- customer_shipment_status weight=60
SELECT s.status, k.name AS carrier, count(*) AS shipment_count, sum(s.cost) AS cost
FROM customers c
JOIN orders o ON o.customer_id = c.customer_id
JOIN shipments s ON s.order_id = o.order_id
JOIN carriers k ON k.carrier_id = s.carrier_id
WHERE c.customer_id = ${customer_id} AND o.branch = '${branch}'
  AND o.ordered_at >= TIMESTAMP '${quarter_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY s.status, k.name;

-- customer_open_invoices weight=60
SELECT i.invoice_id, i.due_on, i.amount, o.service_level, c.name AS customer
FROM invoices i
JOIN customers c ON c.customer_id = i.customer_id
JOIN orders o ON o.order_id = i.order_id AND o.branch = c.home_branch
WHERE i.customer_id = ${customer_id} AND i.status = 'open' AND i.due_on < DATE '${end_date}'
ORDER BY i.due_on, i.invoice_id
LIMIT 50;

-- customer_summary weight=40
SELECT c.name, c.tier,
       (SELECT count(*) FROM orders o
        WHERE o.customer_id = c.customer_id AND o.branch = '${branch}') AS order_count,
       (SELECT sum(i.amount) FROM invoices i
        WHERE i.customer_id = c.customer_id AND i.status = 'open') AS open_amount,
       (SELECT count(*) FROM claims m
        WHERE m.customer_id = c.customer_id AND m.opened_on >= DATE '${year_start}') AS claim_count
FROM customers c
WHERE c.customer_id = ${customer_id};

-- customer_claims weight=30
SELECT m.claim_id, m.reason, m.amount, s.tracking_number, k.name AS carrier
FROM claims m
LEFT JOIN shipments s ON s.shipment_id = m.shipment_id
LEFT JOIN carriers k ON k.carrier_id = s.carrier_id
WHERE m.customer_id = ${customer_id} AND m.opened_on >= DATE '${year_start}'
ORDER BY m.amount DESC, m.claim_id
LIMIT 25;

-- branch_revenue_by_segment weight=50
SELECT c.segment, l.mode, count(*) AS order_count, sum(o.total_amount) AS revenue
FROM orders o
JOIN customers c ON c.customer_id = o.customer_id
JOIN lanes l ON l.lane_id = o.lane_id
WHERE o.branch = '${branch}' AND o.status <> 'cancelled'
  AND o.ordered_at >= TIMESTAMP '${month_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY c.segment, l.mode
ORDER BY revenue DESC;

-- branch_carrier_punctuality weight=50
SELECT k.name AS carrier, l.mode, count(*) AS shipment_count,
       count(*) FILTER (WHERE s.delivered_at > s.promised_at) AS late_count,
       round(avg(s.cost), 2) AS average_cost
FROM shipments s
JOIN carriers k ON k.carrier_id = s.carrier_id
JOIN lanes l ON l.lane_id = s.lane_id
WHERE s.branch = '${branch}'
  AND s.shipped_at >= TIMESTAMP '${month_start} 00:00:00'
  AND s.shipped_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY k.name, l.mode
HAVING count(*) >= 2;

-- late_priority_shipments weight=40
SELECT s.shipment_id, s.promised_at, c.name AS customer, o.total_amount, k.name AS carrier
FROM shipments s
JOIN orders o ON o.order_id = s.order_id AND o.branch = s.order_branch
JOIN customers c ON c.customer_id = o.customer_id
JOIN carriers k ON k.carrier_id = s.carrier_id
WHERE s.branch = '${branch}' AND c.tier IN ('platinum', 'gold')
  AND (s.delivered_at IS NULL OR s.delivered_at > s.promised_at)
  AND s.shipped_at >= TIMESTAMP '${week_start} 00:00:00'
  AND s.shipped_at < TIMESTAMP '${end_date} 00:00:00'
ORDER BY o.total_amount DESC, s.shipment_id
LIMIT 50;

-- branch_lane_margin weight=30
SELECT l.lane_id, d.city AS destination, sum(o.total_amount) AS revenue, sum(s.cost) AS cost
FROM orders o
JOIN shipments s ON s.order_id = o.order_id AND s.branch = o.branch
JOIN lanes l ON l.lane_id = o.lane_id
JOIN depots d ON d.depot_code = l.destination_depot
WHERE o.branch = '${branch}'
  AND o.ordered_at >= TIMESTAMP '${quarter_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY l.lane_id, d.city
ORDER BY revenue DESC, l.lane_id
LIMIT 20;

-- manager_portfolio weight=35
SELECT c.customer_id, c.name, count(o.order_id) AS order_count,
       coalesce(sum(o.total_amount), 0) AS revenue
FROM account_managers a
JOIN customers c ON c.manager_id = a.manager_id
LEFT JOIN orders o ON o.customer_id = c.customer_id
  AND o.ordered_at >= TIMESTAMP '${quarter_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
WHERE a.manager_id = ${manager_id}
GROUP BY c.customer_id, c.name
ORDER BY revenue DESC, c.customer_id;

-- uninvoiced_orders weight=25
SELECT o.order_id, o.ordered_at, o.total_amount, c.name AS customer
FROM orders o
JOIN customers c ON c.customer_id = o.customer_id
WHERE o.branch = '${branch}' AND o.status = 'fulfilled'
  AND o.ordered_at >= TIMESTAMP '${month_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
  AND NOT EXISTS (SELECT 1 FROM invoices i WHERE i.order_id = o.order_id)
ORDER BY o.order_id;

-- customers_with_open_claims weight=20
SELECT c.customer_id, c.name, c.credit_limit
FROM customers c
WHERE c.home_branch = '${branch}'
  AND EXISTS (SELECT 1 FROM claims m
              WHERE m.customer_id = c.customer_id AND m.status = 'open'
                AND m.opened_on >= DATE '${quarter_start}')
  AND EXISTS (SELECT 1 FROM invoices i
              WHERE i.customer_id = c.customer_id AND i.status = 'open'
                AND i.due_on < DATE '${end_date}')
ORDER BY c.customer_id;

-- inactive_customers weight=20
SELECT c.customer_id, c.name, c.tier
FROM customers c
WHERE c.home_branch = '${branch}' AND c.segment = '${segment}'
  AND c.customer_id NOT IN (SELECT o.customer_id FROM orders o
                            WHERE o.ordered_at >= TIMESTAMP '${month_start} 00:00:00'
                              AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00')
ORDER BY c.customer_id;

-- late_without_claim weight=15
SELECT k.name AS carrier, count(*) AS shipment_count
FROM shipments s
JOIN carriers k ON k.carrier_id = s.carrier_id
WHERE s.branch = '${branch}' AND s.delivered_at > s.promised_at
  AND s.shipped_at >= TIMESTAMP '${quarter_start} 00:00:00'
  AND s.shipped_at < TIMESTAMP '${end_date} 00:00:00'
  AND s.shipment_id NOT IN (SELECT m.shipment_id FROM claims m WHERE m.shipment_id IS NOT NULL)
GROUP BY k.name;

-- top_customers_by_mode weight=25
WITH revenue AS (
  SELECT l.mode, o.customer_id, sum(o.total_amount) AS amount
  FROM orders o
  JOIN lanes l ON l.lane_id = o.lane_id
  WHERE o.branch = '${branch}'
    AND o.ordered_at >= TIMESTAMP '${quarter_start} 00:00:00'
    AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
  GROUP BY l.mode, o.customer_id),
ranked AS (
  SELECT mode, customer_id, amount,
         rank() OVER (PARTITION BY mode ORDER BY amount DESC) AS revenue_rank
  FROM revenue)
SELECT r.mode, r.revenue_rank, c.name, r.amount
FROM ranked r
JOIN customers c ON c.customer_id = r.customer_id
WHERE r.revenue_rank <= 5
ORDER BY r.mode, r.revenue_rank;

-- customer_monthly_trend weight=30
WITH monthly AS (
  SELECT date_trunc('month', o.ordered_at) AS month_start, sum(o.total_amount) AS ordered,
         sum(p.amount) AS paid
  FROM customers c
  JOIN orders o ON o.customer_id = c.customer_id AND o.branch = c.home_branch
  LEFT JOIN invoices i ON i.order_id = o.order_id
  LEFT JOIN payments p ON p.invoice_id = i.invoice_id
  WHERE c.customer_id = ${customer_id} AND o.ordered_at >= TIMESTAMP '${year_start} 00:00:00'
    AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
  GROUP BY date_trunc('month', o.ordered_at))
SELECT month_start, ordered, paid, sum(ordered) OVER (ORDER BY month_start) AS running_total,
       ordered - lag(ordered) OVER (ORDER BY month_start) AS change
FROM monthly
ORDER BY month_start;

-- depot_customer_reach weight=20
SELECT l.mode, c.tier, count(DISTINCT o.customer_id) AS customer_count,
       count(DISTINCT o.lane_id) AS lane_count
FROM lanes l
JOIN orders o ON o.lane_id = l.lane_id
JOIN customers c ON c.customer_id = o.customer_id
WHERE l.origin_depot = '${depot_code}'
  AND o.ordered_at >= TIMESTAMP '${month_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY l.mode, c.tier;

-- lane_rate_comparison weight=30
SELECT k.name AS carrier, k.rating, r.rate_per_kg, l.transit_days,
       count(s.shipment_id) AS shipment_count, max(s.cost) AS max_cost
FROM lanes l
JOIN carrier_rates r ON r.lane_id = l.lane_id
JOIN carriers k ON k.carrier_id = r.carrier_id
LEFT JOIN shipments s ON s.carrier_id = r.carrier_id AND s.lane_id = r.lane_id
  AND s.branch = '${branch}' AND s.shipped_at >= TIMESTAMP '${quarter_start} 00:00:00'
  AND s.shipped_at < TIMESTAMP '${end_date} 00:00:00'
WHERE l.lane_id = ${lane_id}
GROUP BY k.name, k.rating, r.rate_per_kg, l.transit_days
ORDER BY r.rate_per_kg;

-- contract_compliance weight=15
SELECT c.name AS customer, l.origin_depot, count(*) AS order_count,
       sum(o.total_amount - o.weight_kg * t.rate_per_kg) AS amount_above_contract
FROM contracts t
JOIN customers c ON c.customer_id = t.customer_id
JOIN orders o ON o.customer_id = t.customer_id AND o.lane_id = t.lane_id
JOIN lanes l ON l.lane_id = t.lane_id
WHERE o.branch = '${branch}' AND c.tier <> 'standard'
  AND (t.valid_to IS NULL OR t.valid_to >= DATE '${end_date}')
  AND o.ordered_at >= TIMESTAMP '${quarter_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY c.name, l.origin_depot;

-- commodity_by_destination weight=20
SELECT d.region, c.segment, sum(x.quantity) AS quantity, sum(x.declared_value) AS declared_value
FROM orders o
JOIN order_lines x ON x.order_id = o.order_id AND x.branch = o.branch
JOIN customers c ON c.customer_id = o.customer_id
JOIN lanes l ON l.lane_id = o.lane_id
JOIN depots d ON d.depot_code = l.destination_depot
WHERE o.branch = '${branch}' AND x.commodity = '${commodity}'
  AND o.ordered_at >= TIMESTAMP '${quarter_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY d.region, c.segment;

-- exceptions_by_depot weight=15
SELECT d.region, k.mode, count(*) AS exception_count,
       count(DISTINCT s.shipment_id) AS shipment_count
FROM shipments s
JOIN tracking_events e ON e.shipment_id = s.shipment_id AND e.branch = s.branch
JOIN depots d ON d.depot_code = e.depot_code
JOIN carriers k ON k.carrier_id = s.carrier_id
WHERE s.branch = '${branch}' AND e.event_type = 'exception'
  AND s.shipped_at >= TIMESTAMP '${month_start} 00:00:00'
  AND s.shipped_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY d.region, k.mode;

-- largest_orders weight=20
SELECT o.order_id, o.total_amount, o.instructions, c.name AS customer, c.address, l.mode
FROM orders o
LEFT JOIN customers c ON c.customer_id = o.customer_id
LEFT JOIN lanes l ON l.lane_id = o.lane_id
WHERE o.ordered_at >= TIMESTAMP '${week_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
ORDER BY o.total_amount DESC, o.order_id
LIMIT 25;

-- customer_activity weight=20
SELECT 'order' AS kind, o.order_id AS id, o.total_amount AS amount
FROM orders o
WHERE o.branch = '${branch}' AND o.customer_id = ${customer_id}
  AND o.ordered_at >= TIMESTAMP '${month_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
UNION ALL
SELECT 'payment', p.payment_id, p.amount
FROM payments p
JOIN invoices i ON i.invoice_id = p.invoice_id
WHERE i.customer_id = ${customer_id}
  AND p.paid_on >= DATE '${month_start}' AND p.paid_on < DATE '${end_date}'
UNION ALL
SELECT 'claim', m.claim_id, m.amount
FROM claims m
WHERE m.customer_id = ${customer_id}
  AND m.opened_on >= DATE '${month_start}' AND m.opened_on < DATE '${end_date}';

-- carrier_claim_rate weight=8
SELECT k.name AS carrier, count(*) AS shipment_count, count(m.claim_id) AS claim_count,
       coalesce(sum(m.amount), 0) AS claimed_amount
FROM carriers k
JOIN shipments s ON s.carrier_id = k.carrier_id
LEFT JOIN claims m ON m.shipment_id = s.shipment_id
WHERE k.mode = '${mode}' AND k.rating < 3
  AND s.shipped_at >= TIMESTAMP '${quarter_start} 00:00:00'
  AND s.shipped_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY k.name;

-- global_revenue_report weight=5
SELECT d.region, c.segment, date_trunc('month', o.ordered_at) AS month_start,
       count(*) AS order_count, sum(o.total_amount) AS revenue
FROM orders o
JOIN customers c ON c.customer_id = o.customer_id
JOIN lanes l ON l.lane_id = o.lane_id
JOIN depots d ON d.depot_code = l.origin_depot
WHERE o.status = 'fulfilled' AND o.ordered_at >= TIMESTAMP '${year_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY d.region, c.segment, date_trunc('month', o.ordered_at);

-- segment_profitability_report weight=5
SELECT c.tier, k.mode, count(*) AS shipment_count, sum(i.amount) AS invoiced, sum(s.cost) AS cost
FROM customers c
JOIN orders o ON o.customer_id = c.customer_id
JOIN shipments s ON s.order_id = o.order_id AND s.order_branch = o.branch
JOIN carriers k ON k.carrier_id = s.carrier_id
JOIN invoices i ON i.order_id = o.order_id
WHERE c.segment = '${segment}'
  AND o.ordered_at >= TIMESTAMP '${quarter_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00'
GROUP BY c.tier, k.mode;

-- branch_order_export weight=2
SELECT o.order_id, o.ordered_at, o.total_amount, c.name AS customer, c.segment, l.mode,
       i.status AS invoice_status
FROM orders o
JOIN customers c ON c.customer_id = o.customer_id
JOIN lanes l ON l.lane_id = o.lane_id
LEFT JOIN invoices i ON i.order_id = o.order_id
WHERE o.branch = '${branch}' AND o.ordered_at >= TIMESTAMP '${year_start} 00:00:00'
  AND o.ordered_at < TIMESTAMP '${end_date} 00:00:00';

-- tracking_event_export weight=0
SELECT e.shipment_id, e.event_number, e.event_at, e.event_type, e.depot_code
FROM tracking_events e;
