# Build it in the unpacked release:  docker build -f deploy/Dockerfile -t skytile:VERSION .
FROM eclipse-temurin:25-jdk
COPY . /opt/skytile
RUN test -d /opt/skytile/lib \
    && ln -s /opt/skytile/skytile /usr/local/bin/skytile \
    && useradd --uid 7400 --home-dir /var/lib/skytile --create-home skytile
USER 7400
WORKDIR /var/lib/skytile
EXPOSE 7400
ENTRYPOINT ["skytile"]
CMD ["node", "--settings", "/var/lib/skytile/node.properties"]
