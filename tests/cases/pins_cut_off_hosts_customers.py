#!/usr/bin/python3
"""A customer that takes a full table from a relay's host has routes to every relay. The host still
gives its provider no route to the others.
"""
# Variant: --ipv6
from kit.harness import until, verdict
from kit.routers import As, ip, pinned_hosts, start_routers

transit = As(65001)
hosts = pinned_hosts(3, transit)
customer = As(64900, ip("198.18.90.0/24")).buys_from(hosts[0])
start_routers(hosts, transit, customer)


def has_pinned_routes():
    """The path of such a route leaves out the provider."""
    routes = [customer.birdc(f"show route {host.prefixes[0]} all") for host in hosts[1:]]
    return all(f"as_path: 64700 {host.asn}" in route for host, route in zip(hosts[1:], routes))


served = until(has_pinned_routes, 10)
leaks = [h.asn for h in hosts if transit.birdc(f"show route {h.prefixes[0]}").count("[AS") != 1]
verdict(served and not leaks, f"the customer has the routes: {served}; leaked: {leaks or 'none'}")
