# Beside this file, save the output of `baton monitoring targets`, `token` and `authority` as targets.json, token and
# authority.crt.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: baton
    scheme: https
    tls_config: {ca_file: authority.crt}
    authorization: {credentials_file: token}
    file_sd_configs:
      - files: [targets.json]
