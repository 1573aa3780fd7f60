rule_files: [alerts.yml]
scrape_configs:
  - job_name: meshvm
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: ca.pem
      # Every node certificate has this name.
      server_name: node.meshvm.invalid
    authorization:
      # meshvm token create prometheus --role reader > token
      credentials_file: token
    static_configs:
      - targets: ["a:7400", "b:7400", "c:7400"]
