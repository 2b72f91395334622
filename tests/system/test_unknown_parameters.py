"""A route without a dry run must not ignore a request for one."""


def test_routes_refuse_a_parameter_that_they_lack(cluster):
    for method, path in (
        ("POST", "/v1/resume"),
        ("GET", "/v1/status"),
        ("GET", "/v1/secrets"),
        ("GET", "/v1/cluster/nodes"),
    ):
        assert cluster.send_admin_request("filter-1", method, path)[0] == 200, path
        assert cluster.send_admin_request("filter-1", method, f"{path}?dry_run=1")[0] == 400, path
