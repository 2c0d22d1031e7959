# Build this in an unpacked release archive for Linux: docker build -f deploy/Dockerfile -t stripeseal .
# The program is static, and needs no other file. docs/kubernetes.md says how to run it.
FROM scratch
COPY stripeseal /usr/local/bin/stripeseal
COPY LICENSE /LICENSE
ENV PATH=/usr/local/bin
USER 65532:65532
EXPOSE 7400 7401
ENTRYPOINT ["stripeseal"]
CMD ["node", "--config", "/etc/stripeseal/node.toml"]
