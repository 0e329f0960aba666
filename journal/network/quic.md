# Connections between validators begin on TCP, and move to QUIC

Both ports dial by TCP as before, and then carry their bytes by QUIC with a window of our own, except for a fill that loses nothing.
