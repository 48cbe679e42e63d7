# Restart
