# The cache of a relay, behind relay.conf. It goes to /etc/varnish/default.vcl.
# Varnish's usual port, 6081, and its usual 256 MB of memory are right for it.
vcl 4.1;

import std;

backend nginx {
    .host = "127.0.0.1";
    .port = "6080";
    # A node holds a request for up to 45 s, until the exposure exists.
    .first_byte_timeout = 60s;
}

# A node that is frozen, or cut off from its peers, still takes connections. So each is asked twice
# a second whether it is fit. One bad answer leaves it, and two good ones bring it back.
backend node0 {
    .host = "127.0.0.1";
    .port = "6080";
    .probe = {
        .request = "GET /readyz/streams HTTP/1.0" "Skytile-Node: 0";
        .interval = 500ms; .timeout = 2s; .window = 2; .threshold = 2; .initial = 2;
    }
}

backend node1 {
    .host = "127.0.0.1";
    .port = "6080";
    .probe = {
        .request = "GET /readyz/streams HTTP/1.0" "Skytile-Node: 1";
        .interval = 500ms; .timeout = 2s; .window = 2; .threshold = 2; .initial = 2;
    }
}

backend node2 {
    .host = "127.0.0.1";
    .port = "6080";
    .probe = {
        .request = "GET /readyz/streams HTTP/1.0" "Skytile-Node: 2";
        .interval = 500ms; .timeout = 2s; .window = 2; .threshold = 2; .initial = 2;
    }
}

sub vcl_recv {
    if (std.healthy(node0)) {
        set req.http.Skytile-Node = "0";
    } else if (std.healthy(node1)) {
        set req.http.Skytile-Node = "1";
    } else if (std.healthy(node2)) {
        set req.http.Skytile-Node = "2";
    } else {
        # Without a majority, any node that runs may still have what a mirror lacks.
        set req.http.Skytile-Node = std.integer(real = std.random(0, 3));
    }
    if (req.url == "/node") {
        return (synth(204));
    }
}

sub vcl_synth {
    set resp.http.Skytile-Node = req.http.Skytile-Node;
    return (deliver);
}

# Mirrors may know the relay under several names. The node counts, so that no request queues
# behind a fetch that a bad node still holds.
sub vcl_hash {
    hash_data(req.url);
    hash_data(req.http.Skytile-Node);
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
