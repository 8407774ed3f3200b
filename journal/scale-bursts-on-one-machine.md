# Bursts and tails on one large machine

## Question

What bounds a burst of lookups over 60 or more sources, a refusal in a burst of 1,000, and the tail of joins that fan out?
Five nodes, their sources, the WAN and the clients saturate eight cores before the product reaches any limit of its own. One machine of 32 cores can keep them apart.
