# A Prometheus configuration for a local network of four nodes. List your own nodes' operators' ports, or else their APIs.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: kestrel
    static_configs:
      - targets: ["127.0.0.1:9000", "127.0.0.1:9003", "127.0.0.1:9006", "127.0.0.1:9009"]
