-- Analyst templates of the packages workload. Each statement follows a line "-- NAME weight=N".

-- service_advisories weight=15
SELECT DISTINCT a.advisory_id, a.severity, m.login
FROM installations i
JOIN advisories a ON a.ecosystem = i.ecosystem AND a.package = i.package
JOIN maintainers m ON m.ecosystem = a.ecosystem AND m.package = a.package
WHERE i.team = '${team}' AND i.service = '${service}' AND a.severity = 'critical';

-- package_owners weight=15
SELECT DISTINCT r.team, r.engineer
FROM installations i
JOIN rotations r ON r.team = i.team AND r.service = i.service
WHERE i.ecosystem = '${ecosystem}' AND i.package = '${package}' AND r.shift = 'night';

-- host_licenses weight=10
SELECT r.license, count(DISTINCT r.package) AS package_count
FROM instances n
JOIN installations i ON i.team = n.team AND i.service = n.service
JOIN releases r ON r.ecosystem = i.ecosystem AND r.package = i.package AND r.version = i.version
WHERE n.host = '${host}'
GROUP BY r.license;

-- exposed_hosts weight=6
SELECT a.severity, count(DISTINCT n.host) AS host_count
FROM advisories a
JOIN installations i ON i.ecosystem = a.ecosystem AND i.package = a.package
JOIN instances n ON n.team = i.team AND n.service = i.service
JOIN rotations r ON r.team = n.team AND r.service = n.service
WHERE a.published_on = DATE '${day}' AND n.tier = 'production' AND r.shift = 'weekend'
GROUP BY a.severity;

-- paged_engineers weight=6
SELECT DISTINCT r.engineer
FROM advisories a
JOIN dependencies d ON d.ecosystem = a.ecosystem AND d.required_package = a.package
JOIN installations i ON i.ecosystem = d.ecosystem AND i.package = d.package AND i.version = d.version
JOIN rotations r ON r.team = i.team AND r.service = i.service
WHERE a.published_on = DATE '${day}' AND a.severity = 'critical' AND d.scope = 'runtime';

-- maintainer_reach weight=6
SELECT n.tier, count(DISTINCT n.host) AS host_count, count(DISTINCT r.engineer) AS engineer_count
FROM maintainers m
JOIN installations i ON i.ecosystem = m.ecosystem AND i.package = m.package
JOIN instances n ON n.team = i.team AND n.service = i.service
JOIN rotations r ON r.team = i.team AND r.service = i.service
WHERE m.login = '${login}' AND r.shift = 'night'
  AND i.installed_on BETWEEN DATE '${day}' AND DATE '${day}' + 29
GROUP BY n.tier;

-- team_suppliers weight=6
SELECT m.role, count(DISTINCT m.login) AS login_count
FROM rotations r
JOIN installations i ON i.team = r.team AND i.service = r.service
JOIN dependencies d ON d.ecosystem = i.ecosystem AND d.package = i.package AND d.version = i.version
JOIN maintainers m ON m.ecosystem = d.ecosystem AND m.package = d.required_package
WHERE r.engineer = '${engineer}'
GROUP BY m.role;

-- dependent_hosts weight=6
SELECT count(DISTINCT n.host) AS host_count, count(DISTINCT n.team) AS team_count
FROM dependencies d
JOIN releases r ON r.ecosystem = d.ecosystem AND r.package = d.package AND r.version = d.version
JOIN installations i ON i.ecosystem = r.ecosystem AND i.package = r.package AND i.version = r.version
JOIN instances n ON n.team = i.team AND n.service = i.service
WHERE d.ecosystem = '${ecosystem}' AND d.required_package = '${package}' AND r.license <> 'GPL';

-- shared_packages weight=5
SELECT other.team, count(DISTINCT other.package) AS package_count
FROM installations own
JOIN advisories a ON a.ecosystem = own.ecosystem AND a.package = own.package
JOIN installations other ON other.ecosystem = a.ecosystem AND other.package = a.package
JOIN rotations r ON r.team = other.team AND r.service = other.service
WHERE own.team = '${team}' AND own.service = '${service}' AND a.severity = 'critical'
  AND a.published_on BETWEEN DATE '${day}' AND DATE '${day}' + 29
GROUP BY other.team
ORDER BY package_count DESC, other.team
LIMIT 20;

-- team_advisories weight=6
SELECT DISTINCT n.service, n.tier, a.severity
FROM instances n
JOIN installations i ON i.team = n.team AND i.service = n.service
JOIN dependencies d ON d.ecosystem = i.ecosystem AND d.package = i.package AND d.version = i.version
JOIN advisories a ON a.ecosystem = d.ecosystem AND a.package = d.required_package
WHERE n.team = '${team}' AND a.published_on BETWEEN DATE '${day}' AND DATE '${day}' + 29;

-- host_neighbors weight=5
SELECT count(DISTINCT r.engineer) AS engineer_count
FROM instances own
JOIN instances peer ON peer.team = own.team AND peer.service = own.service
JOIN instances other ON other.host = peer.host
JOIN rotations r ON r.team = other.team AND r.service = other.service
WHERE own.host = '${host}';

-- advisory_findings weight=5
SELECT a.severity, count(*) AS finding_count, count(DISTINCT i.team) AS team_count
FROM advisories a
JOIN maintainers m ON m.ecosystem = a.ecosystem AND m.package = a.package
JOIN installations i ON i.ecosystem = a.ecosystem AND i.package = a.package
JOIN instances n ON n.team = i.team AND n.service = i.service
WHERE a.published_on BETWEEN DATE '${day}' AND DATE '${day}' + 1 AND n.tier = 'production'
GROUP BY a.severity;

-- release_adoption weight=5
SELECT r.license, count(DISTINCT t.engineer) AS engineer_count, max(i.installed_on) AS last_day
FROM releases r
JOIN maintainers m ON m.ecosystem = r.ecosystem AND m.package = r.package
JOIN installations i ON i.ecosystem = r.ecosystem AND i.package = r.package AND i.version = r.version
LEFT JOIN rotations t ON t.team = i.team AND t.service = i.service
WHERE r.released_on BETWEEN DATE '${day}' AND DATE '${day}' + 1
GROUP BY r.license;

-- indirect_maintainers weight=4
SELECT DISTINCT m.login
FROM installations i
JOIN dependencies direct ON direct.ecosystem = i.ecosystem AND direct.package = i.package
JOIN dependencies indirect
  ON indirect.ecosystem = direct.ecosystem AND indirect.package = direct.required_package
JOIN maintainers m ON m.ecosystem = indirect.ecosystem AND m.package = indirect.required_package
WHERE i.team = '${team}' AND i.service = '${service}' AND m.role = 'owner';
