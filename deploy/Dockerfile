# A Kestrel node. From the repository's root:
#
#     docker build --file deploy/Dockerfile --tag kestrel .
#
# This image has not been built or run yet: see "Run in containers" in docs/runbook.md.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release --package kestrel-cli

FROM debian:bookworm-slim
# The certificates are for commands that ask a node by HTTPS.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -r /var/lib/apt/lists \
    && useradd --system --uid 900 --user-group --home-dir /var/lib/kestrel kestrel \
    && install -d -o kestrel -g kestrel -m 750 /var/lib/kestrel
COPY --from=build /source/target/release/kestrel /usr/local/bin/
USER kestrel
ENV KESTREL_HOME=/var/lib/kestrel
VOLUME /var/lib/kestrel
# Mount a folder of the host's /run at /run/kestrel, or each start of a container counts as a reboot.
# The API, the mesh and the state port.
EXPOSE 9000 9001 9001/udp 9002 9002/udp
# Healthy means that it gives a current answer that verifies.
HEALTHCHECK --interval=5s --timeout=20s --start-period=60s \
    CMD ["kestrel", "balance", "0000000000000000000000000000000000000000000000000000000000000000"]
ENTRYPOINT ["kestrel"]
CMD ["run"]
