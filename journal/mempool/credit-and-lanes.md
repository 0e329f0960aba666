# Credit, lanes and a queue for each client

- **Decision.** A node feeds one leader at a time, against that leader's credit, from one queue for each client.
