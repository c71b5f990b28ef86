tessera_library(front tessera_feed)
