# The cache of a relay, behind relay.conf. It goes to /etc/varnish/default.vcl.
# Varnish's usual port, 6081, and its usual 256 MB of memory are right for it.
vcl 4.1;

backend nginx {
    .host = "127.0.0.1";
    .port = "6080";
    # A node holds a request for up to 45 s, until the exposure exists.
    .first_byte_timeout = 60s;
}

# Mirrors may know the relay under several names.
sub vcl_hash {
    hash_data(req.url);
    return (lookup);
}

sub vcl_backend_response {
    set beresp.grace = 0s;
    if (beresp.status != 200 || beresp.http.Cache-Control ~ "no-store") {
        # Only those who already wait share this answer. Were it marked uncacheable, each
        # mirror's next request would go to the node by itself.
        set beresp.ttl = 1ms;
    }
    return (deliver);
}
