tessera_tests(feed tessera_feed)
