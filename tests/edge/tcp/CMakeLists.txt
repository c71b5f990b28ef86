tessera_tests(tcp tessera_tcp)
