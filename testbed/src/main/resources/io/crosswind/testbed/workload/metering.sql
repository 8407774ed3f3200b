-- Analyst templates of the metering workload. Each statement follows a line "-- NAME weight=N".

-- account_usage weight=20
SELECT m.serial, sum(r.kwh) AS kwh, count(r.kwh) AS reading_count
FROM accounts a
JOIN meters m ON m.account_id = a.account_id
JOIN readings r ON r.serial = m.serial
WHERE a.email = '${email}' AND r.read_on <= DATE '${day}'
GROUP BY m.serial;

-- meter_cost weight=20
SELECT r.read_on, r.kwh * t.price AS cost, a.plan
FROM meters m
JOIN readings r ON r.serial = m.serial
JOIN tariffs t ON t.tariff = m.tariff AND t.phase_count = m.phase_count
LEFT JOIN accounts a ON a.account_id = m.account_id
WHERE m.serial = '${serial}'
ORDER BY r.read_on;

-- account_tickets weight=15
SELECT k.ticket_id, k.topic,
       (SELECT sum(b.amount) FROM bills b
        WHERE b.account_id = a.account_id AND NOT b.is_paid) AS unpaid
FROM accounts a
JOIN tickets k ON lower(k.sender) = a.email
WHERE a.account_id = '${account_id}'
ORDER BY k.ticket_id;

-- substation_load weight=15
SELECT r.read_on, s.district, sum(r.kwh) AS kwh
FROM substations s
JOIN meters m ON m.grid_code = s.grid_code
JOIN readings r ON r.serial = m.serial
WHERE s.grid_code = '${grid_code}' AND r.read_on BETWEEN DATE '${day}' - 7 AND DATE '${day}'
GROUP BY r.read_on, s.district
ORDER BY r.read_on;

-- silent_meters weight=10
SELECT m.serial, a.email
FROM meters m
JOIN accounts a ON a.account_id = m.account_id
WHERE m.grid_code = '${grid_code}'
  AND NOT EXISTS (SELECT 1 FROM readings r WHERE r.serial = m.serial AND r.read_on = DATE '${day}');

-- outage_reports weight=8
SELECT s.district, count(DISTINCT k.ticket_id) AS ticket_count
FROM tickets k
JOIN accounts a ON a.email = lower(k.sender)
JOIN meters m ON m.account_id = a.account_id
JOIN substations s ON s.grid_code = m.grid_code
WHERE k.topic = 'outage' AND k.opened_on = DATE '${day}'
GROUP BY s.district;

-- district_debtors weight=6
SELECT a.email, sum(b.amount) AS unpaid
FROM accounts a
JOIN bills b ON b.account_id = a.account_id
WHERE NOT b.is_paid
  AND a.account_id IN (SELECT m.account_id FROM meters m
                       JOIN substations s ON s.grid_code = m.grid_code
                       WHERE s.district = '${district}')
GROUP BY a.email
ORDER BY unpaid DESC, a.email
LIMIT 20;

-- peak_consumers weight=4
SELECT r.serial, r.kwh, a.email
FROM readings r
JOIN meters m ON m.serial = r.serial
JOIN accounts a ON a.account_id = m.account_id
WHERE r.read_on = DATE '${day}' AND r.kwh > 59 AND a.plan = 'industrial'
ORDER BY r.kwh DESC, r.serial
LIMIT 20;

-- daily_revenue_report weight=2
SELECT a.plan, m.tariff, sum(r.kwh * t.price) AS revenue
FROM readings r
JOIN meters m ON m.serial = r.serial
JOIN tariffs t ON t.tariff = m.tariff AND t.phase_count = m.phase_count
JOIN accounts a ON a.account_id = m.account_id
WHERE r.read_on = DATE '${day}'
GROUP BY a.plan, m.tariff;
