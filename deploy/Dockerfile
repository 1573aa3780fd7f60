# From the repository's root: docker build --file deploy/Dockerfile --tag meshvm .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package meshvm

FROM debian:bookworm-slim
# For HTTPS to object storage.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
RUN useradd --uid 7400 --user-group meshvm && install --directory --owner meshvm --mode 700 /var/lib/meshvm
COPY --from=build /source/target/release/meshvm /usr/local/bin/meshvm
USER 7400:7400
VOLUME /var/lib/meshvm
EXPOSE 7400
ENTRYPOINT ["meshvm"]
